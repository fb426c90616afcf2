package layout

// EnrolmentPrefix + switch ID holds a pb.Enrolment. It is not under DataPrefix and not in a backup: the next check-in of
// each switch writes it again.
const EnrolmentPrefix = "hoptrace/enrolment/"
