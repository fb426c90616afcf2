package rowfile

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
)

var testSchema = &Schema{
	Columns:     []string{"vm", "nic", "source_address", "source_port", "destination_port", "packet_cap", "rate", "note"},
	TextColumns: []string{"note"},
}

// formatFile returns the rows of input with their fields joined, and then the notice or the error.
func formatFile(input io.Reader) string {
	reader, fields := NewReader(input, testSchema), make([]string, len(testSchema.Columns))
	for text := ""; ; text += strings.Join(strings.Fields(strings.Join(fields, " ")), " ") + "; " {
		if _, err := reader.ReadRow(fields); errors.Is(err, io.EOF) {
			return text + reader.FormatNotice()
		} else if err != nil {
			return text + err.Error()
		}
	}
}

func TestExtraColumnsAreIgnoredUnlessTheyResembleAField(t *testing.T) {
	for name, intended := range map[string]string{
		"Remarks": "", "Date": "", "Ticket ID": "", "Owner": "", "VM owner": "", "Rack": "", "Reply to customer": "", "備考": "", "No.": "", "%": "",
		"Notes": "note", "rtae": "rate", "inc": "nic", "NIC name": "nic", "packetcap2": "packet_cap", "cap": "packet_cap", "Packets": "packet_cap",
		"sorce_prt": "source_port", "dst port": "destination_port", "dport": "destination_port", "srcIP": "source_address", "Port": "source_port",
	} {
		expected := fmt.Sprintf("vm-1; Ignored the column %q.", name)
		if intended != "" {
			expected = fmt.Sprintf("field %q is unknown, and resembles %s;", name, intended)
		}
		for _, file := range []string{"vm,%s\nvm-1,7\n", "%s;vm\n7;vm-1\n", `{"%s":7,"vm":"vm-1"}`} {
			if actual := formatFile(strings.NewReader(fmt.Sprintf(file, name))); !strings.Contains(actual, expected) {
				t.Errorf("%q with %q gives %q, expected %q", file, name, actual, expected)
			}
		}
	}
}

func TestExtraColumnsDoNotChangeTheRows(t *testing.T) {
	const notice = `Ignored the column "Remarks".`
	for file, expected := range map[string]string{
		"Remarks,vm\n#4711,vm-1\n# comment\nonly a remark,\n#N/A,vm-2\n":  "vm-1; vm-2; " + notice,
		"Remarks,vm,nic\n,vm-1\nRemarks,vm,nic\n\"two\n#lines\",vm-2\n":   "vm-1; vm-2; " + notice,
		"vm,nic\nvm,eth0\n# a \" comment\nvm,Remarks,nic\nvm-2,x,eth1\n":  "vm eth0; vm-2 eth1; " + notice,
		"note,vm\n#4711,vm-1\n# comment\n":                                "vm-1 #4711; ",
		"vm,note\n'=vm,''@x\n'vm,\"a\n#N/A\"\n":                           "=vm '@x; 'vm a #N/A; ",
		"Who, why;vm;Remarks\na, b;vm-1\n":                                `vm-1; Ignored the columns "Who, why", "Remarks".`,
		`{"Remarks":{"vm":["}",{"a":null}]},"vm":"vm-1","Remarks":[[1]]}`: "vm-1; " + notice,
	} {
		if actual := formatFile(strings.NewReader(file)); actual != expected {
			t.Errorf("%q gives %q, expected %q", file, actual, expected)
		}
	}
}

// endlessReader repeats its text.
type endlessReader string

func (r endlessReader) Read(buffer []byte) (int, error) { return copy(buffer, r), nil }

func TestEndlessRowIsRefused(t *testing.T) {
	for _, test := range []struct{ start, repeated, expected string }{
		{"\nvm,note\n# comment\nvm-1,\"unclosed\n", "vm-2,text\n", "line 4: the row is longer than"},
		{"\"vm,note\n", "\n", "line 1: the row is longer than"},
		{"vm,note\n\"a\n", "\",\"\n", "line 2: the row is longer than"},
		{"vm,note\n", "text,", "line 2: the line is longer than"},
	} {
		if actual := formatFile(io.MultiReader(strings.NewReader(test.start), endlessReader(test.repeated))); !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%q and then %q give %.100q, expected %q", test.start, test.repeated, actual, test.expected)
		}
	}
}

func TestRowThatStartsWithANumberSignIsNeverSkipped(t *testing.T) {
	const header = "vm;nic;rate\r\nvm-1;eth0;1\r\n"
	for _, row := range []string{"#N/D;eth0;1", "#Н/Д;eth0", "#N/B", "#YOK;eth0", "#ΤΙΜΗ!;eth0", "#vm-2;eth0;1", `#vm-2;"a;b";`, "vm-2;#N/D;1"} {
		if actual := formatFile(strings.NewReader(header + row + "\r\n")); !strings.Contains(actual, "line 3") {
			t.Errorf("the row %q gives %q, expected an error in line 3", row, actual)
		}
	}
	for _, comment := range []string{"# rack 2;;", "#rack 2;;", "#;;", "# vm-2;eth0;1"} {
		if actual := formatFile(strings.NewReader(header + comment + "\r\n")); actual != "vm-1 eth0 1; " {
			t.Errorf("the comment %q gave %q, expected it to be skipped", comment, actual)
		}
	}
	if actual := formatFile(strings.NewReader(header + "# a \"comment; in prose\r\n'#vm-2;eth0;1\r\n")); actual != "vm-1 eth0 1; #vm-2 eth0 1; " {
		t.Errorf("a comment and an escaped name give %q", actual)
	}
}
