package erasure

import _ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
