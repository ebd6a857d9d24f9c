package visibility

import _ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
