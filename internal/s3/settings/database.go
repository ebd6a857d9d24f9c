package settings

import (
	"fmt"
	"regexp"
)

// hostPattern matches a name or a bracketed address, with an optional port.
const hostPattern = `(\[[^\]@]*\]|[^@/:?,]*)(:\d*)?`

var (
	// databaseURLPattern matches a URL whose credentials can be separated from the rest. Errors quote the rest.
	databaseURLPattern = regexp.MustCompile(
		`^postgres(ql)?://([^@/]*@)?` + hostPattern + `(,` + hostPattern + `)*(/[^@?]*)?(\?([^@&=]+=[^@&]*(&|$))*)?$`)
	// connectionStringPattern matches a misspelled URL, and the forms of libpq, .NET and JDBC.
	connectionStringPattern = regexp.MustCompile(
		`(?i)://|^\s*(jdbc|postgres(ql)?):|:.*@|(^|[\s;?&])(host(addr)?|server|port|dbname|database|user|password|service)\s*=`)
)

// validateDatabase never quotes location, which may have a password.
func validateDatabase(key, location string) error {
	if connectionStringPattern.MatchString(location) && !databaseURLPattern.MatchString(location) {
		return fmt.Errorf("%s is neither the path of a SQLite file nor a URL of the form postgres://USER:PASSWORD@HOST/NAME, "+
			"in which any other @ is written as %%40, and a password's / and & as %%2F and %%26", key)
	}
	return nil
}
