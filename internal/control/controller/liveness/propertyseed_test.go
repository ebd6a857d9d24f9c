package liveness

import _ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
