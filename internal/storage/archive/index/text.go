package index

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// FoldCase returns the same text for any letter case of text.
func FoldCase(text string) string { return strings.ToLower(strings.ToUpper(text)) }

// appendNameTerms appends the terms by which name is found exactly, and in any letter case.
func appendNameTerms(terms []uint64, exactKind, foldedKind termKind, name string) []uint64 {
	if folded := FoldCase(name); folded != name {
		terms = append(terms, hashFields(foldedKind, folded))
	}
	return append(terms, hashFields(exactKind, name))
}

// listNameTerms returns the terms of which a trace with name, in any letter case, has one. A run without folded terms
// has only the stored spelling, which is found if it is name, or is in lower case, in upper case or capitalized.
func listNameTerms(exactKind, foldedKind termKind, name string) []uint64 {
	folded := FoldCase(name)
	_, firstSize := utf8.DecodeRuneInString(folded)
	terms := []uint64{hashFields(foldedKind, folded)}
	for _, spelling := range []string{name, folded, strings.ToUpper(folded), strings.ToUpper(folded[:firstSize]) + folded[firstSize:]} {
		terms = append(terms, hashFields(exactKind, spelling))
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

// NeedsFoldedTerms reports whether a filter that matches s can miss the row that release 0.2.0 has written for it.
func (s *Summary) NeedsFoldedTerms() bool {
	isMissed := func(name string) bool {
		return !slices.Contains(listNameTerms(tenantTerm, foldedTenantTerm, FoldCase(name)), hashFields(tenantTerm, name))
	}
	return isMissed(s.Tenant) || isMissed(s.Submitter) || slices.ContainsFunc(s.SwitchIDs, isMissed) ||
		slices.ContainsFunc(s.NoteWords, func(word string) bool { return utf8.RuneCountInString(word) < len(word) })
}

// isUnspaced reports whether character is of a script that is written without spaces.
func isUnspaced(character rune) bool {
	return character > unicode.MaxLatin1 && unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
}

// SplitWords returns the distinct words of text, as FoldCase gives them and in Unicode's form NFC. A word is a run of
// letters and digits, or a run of characters of scripts that are written without spaces.
func SplitWords(text string) []string {
	var spaced strings.Builder
	wasUnspaced := false
	for _, character := range norm.NFC.String(FoldCase(norm.NFC.String(text))) {
		if isUnspaced(character) != wasUnspaced {
			spaced.WriteByte(' ')
		}
		if wasUnspaced = isUnspaced(character); !wasUnspaced && !unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark) {
			character = ' '
		}
		spaced.WriteRune(character)
	}
	words := strings.Fields(spaced.String())
	slices.Sort(words)
	return slices.Compact(words)
}

// listIndexedWords returns word, or each of its characters if its script is written without spaces.
func listIndexedWords(word string) []string {
	if strings.ContainsFunc(word, isUnspaced) {
		return strings.Split(word, "")
	}
	return []string{word}
}

// containsWord reports whether words has word, or has it as a part if its script is written without spaces.
func containsWord(words []string, word string) bool {
	return slices.Contains(words, word) ||
		strings.ContainsFunc(word, isUnspaced) && slices.ContainsFunc(words, func(whole string) bool { return strings.Contains(whole, word) })
}
