package diskstore_test

import _ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
