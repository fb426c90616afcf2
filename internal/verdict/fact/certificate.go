package fact

import "regexp"

// UnknownSwitchDetail is the error of a connection to a switch that the inventory does not list.
const UnknownSwitchDetail = "the inventory has no such switch"

// certificateAlert matches how crypto/tls words a peer's alert about a certificate. Evidence keeps only an error's text.
var certificateAlert = regexp.MustCompile(`remote error: tls: [a-z ]{0,12}certificate(?: authority| required)?`)

// FindCertificateRefusal returns the part of the text of a connection's error which says that the peer refused the certificate, or "".
func FindCertificateRefusal(errorText string) string { return certificateAlert.FindString(errorText) }
