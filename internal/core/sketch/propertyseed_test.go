package sketch

import _ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
