package protocol

import (
	"encoding/xml"
	"errors"
	"slices"
	"testing"

	"github.com/versity/versitygw/s3err"
)

const expirationElement = "<Expiration><Days>1</Days></Expiration>"

func formatLifecycle(elements string) []byte {
	return []byte("\ufeff<LifecycleConfiguration>\r\n<Rule><Status>Enabled</Status>" + elements + "</Rule></LifecycleConfiguration>")
}

// lifecycleCases has the expected error code of each rule.
var lifecycleCases = map[string]string{
	"<Filter><Prefix>a/</Prefix></Filter>" + expirationElement:                                                                         "",
	"<Prefix>a/</Prefix><AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>": "",
	"<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>" + expirationElement:                                                     "NotImplemented",
	"<Filter><And><Prefix>a/</Prefix></And></Filter>" + expirationElement:                                                              "NotImplemented",
	"<Filter/><Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration>":                                                              "NotImplemented",
	"<Filter/><Transition><Days>1</Days></Transition>" + expirationElement:                                                             "NotImplemented",
	"<Filter><Prefix>a/</Prefix><Prefix/></Filter>" + expirationElement:                                                                "InvalidArgument",
	"<Filter/><Expiration><Days>0</Days></Expiration>":                                                                                 "InvalidArgument",
	"<Filter/><Expiration><Days>200000</Days></Expiration>":                                                                            "InvalidArgument",
	"<Filter/>":       "InvalidArgument",
	expirationElement: "InvalidArgument",
	"<Filter>":        "MalformedXML",

	"<Filter>a/</Filter>" + expirationElement:                                                "MalformedXML",
	"<Filter><![CDATA[a/]]></Filter>" + expirationElement:                                    "MalformedXML",
	`<Filter Prefix="a/"/>` + expirationElement:                                              "MalformedXML",
	"<Filter><Prefix><Tag><Key>a</Key></Tag></Prefix></Filter>" + expirationElement:          "MalformedXML",
	"<Filter/><Expiration><Days>30</Days><Days>1</Days></Expiration>":                        "MalformedXML",
	"<Filter/><Status>Disabled</Status>" + expirationElement:                                 "MalformedXML",
	"<Filter>\r\n\t<!-- comment --><Prefix>a&#47;</Prefix>\r\n</Filter>" + expirationElement: "",
}

func TestParseLifecycle(t *testing.T) {
	for elements, expectedCode := range lifecycleCases {
		rules, err := parseLifecycle(formatLifecycle(elements))
		apiError, _ := errors.AsType[s3err.APIError](err)
		if apiError.Code != expectedCode || err == nil && rules[0].Prefix != "a/" {
			t.Errorf("elements=%s: rules=%+v code=%q expectedCode=%q", elements, rules, apiError.Code, expectedCode)
		}
	}
}

// FuzzParseLifecycle checks that a client can read the rules and write them back without a change.
func FuzzParseLifecycle(f *testing.F) {
	for elements := range lifecycleCases {
		f.Add(formatLifecycle(elements))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		expected, err := parseLifecycle(body)
		if err != nil {
			return
		}
		encoded, _ := xml.Marshal(describeLifecycle(expected))
		if actual, err := parseLifecycle(encoded); !slices.Equal(actual, expected) {
			t.Errorf("actual=%+v expected=%+v err=%v", actual, expected, err)
		}
	})
}
