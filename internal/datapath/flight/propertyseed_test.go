package flight

import _ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
