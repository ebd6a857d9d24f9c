package partialfile

import _ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
