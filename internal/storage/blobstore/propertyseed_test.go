package blobstore_test

import _ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
