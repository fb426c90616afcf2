package verdict

// HiddenName stands for a port name or a rule ID that the caller may not see.
const HiddenName = "(hidden)"
