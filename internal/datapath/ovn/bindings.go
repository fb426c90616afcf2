package ovn

import (
	"maps"
	"slices"
	"sync"
)

// identifiedBinding is a portBinding with its ID.
type identifiedBinding struct {
	portBinding
	UUID uuid `json:"_uuid"`
}

// bindingFinder remembers the IDs of the bindings of a host's ports, so that the server need not scan the bindings of the
// whole cloud for a name again. It is safe for concurrent use.
type bindingFinder struct {
	mutex sync.Mutex // Guards ids.
	// ids is indexed by logical port. The ID is "" if the last search found no binding.
	ids map[string]uuid
}

// readBindings returns the present binding of each of logicalNames that has one. It searches only for a binding whose ID is
// unknown or has ceased to exist, and not for one that the last search did not find.
func (f *bindingFinder) readBindings(c *connection, chassisName string, logicalNames []string) (map[string]identifiedBinding, error) {
	bindings := map[string]identifiedBinding{}
	addBindings := func(listed []identifiedBinding) {
		for _, binding := range listed {
			bindings[binding.LogicalPort] = binding
		}
	}
	var unknownNames []string
	for _, name := range logicalNames {
		id, isSearched := f.getID(name)
		if isSearched && id == "" {
			continue
		}
		if isSearched {
			listed, err := selectByID[identifiedBinding](c, southboundDatabase, id)
			if err != nil {
				return nil, err
			}
			addBindings(listed)
		}
		if bindings[name].UUID == "" {
			unknownNames = append(unknownNames, name)
		}
	}
	// One scan finds all ports but those that are not bound to the chassis, such as one that migrates to it.
	if len(unknownNames) > 1 {
		listed, err := selectChassisBindings(c, chassisName)
		if err != nil {
			return nil, err
		}
		addBindings(listed)
	}
	for _, name := range unknownNames {
		if bindings[name].UUID == "" {
			listed, err := selectRows[identifiedBinding](c, southboundDatabase, whereEqual("logical_port", encode(name)))
			if err != nil {
				return nil, err
			}
			addBindings(listed)
		}
		f.setID(name, bindings[name].UUID)
	}
	maps.DeleteFunc(bindings, func(name string, _ identifiedBinding) bool { return !slices.Contains(logicalNames, name) })
	return bindings, nil
}

func selectChassisBindings(c *connection, chassisName string) ([]identifiedBinding, error) {
	ids, err := selectRows[rowID[chassis]](c, southboundDatabase, whereEqual("name", encode(chassisName)))
	if len(ids) == 0 {
		return nil, err
	}
	return selectRows[identifiedBinding](c, southboundDatabase, whereEqual("chassis", ids[0].UUID.encode()))
}

func (f *bindingFinder) getID(logicalName string) (id uuid, isSearched bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id, isSearched = f.ids[logicalName]
	return id, isSearched
}

func (f *bindingFinder) setID(logicalName string, id uuid) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ids == nil {
		f.ids = map[string]uuid{}
	}
	f.ids[logicalName] = id
}

// deleteIDs forgets the results for which isObsolete is true.
func (f *bindingFinder) deleteIDs(isObsolete func(logicalName string, id uuid) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.ids, isObsolete)
}
