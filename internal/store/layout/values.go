package layout

// KeyValue is one entry of the store.
type KeyValue struct{ Key, Value string }
