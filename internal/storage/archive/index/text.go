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

// NeedsAddedTerms reports whether a filter that matches s can miss the row that release 0.2.0 or 0.3.0 has written for it.
func (s *Summary) NeedsAddedTerms() bool {
	isMissed := func(name string) bool {
		return !slices.Contains(listNameTerms(tenantTerm, foldedTenantTerm, FoldCase(name)), hashFields(tenantTerm, name))
	}
	return s.hasAddedTerms || isMissed(s.Tenant) || isMissed(s.Submitter) || slices.ContainsFunc(s.SwitchIDs, isMissed) ||
		slices.ContainsFunc(s.NoteWords, func(word string) bool {
			return utf8.RuneCountInString(word) < len(word) || len(listNumberWords(word)) > 0
		})
}

// isUnspaced reports whether character is of a script that is written without spaces.
func isUnspaced(character rune) bool {
	return character > unicode.MaxLatin1 && unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
}

// SplitWords returns the distinct words of text, as FoldCase gives them and in Unicode's form NFC. A word is a run of
// letters and digits, or a run of characters of scripts that are written without spaces.
func SplitWords(text string) []string { return listDistinctWords(separateWords(text)) }

func listDistinctWords(separated string) []string {
	words := strings.Fields(separated)
	slices.Sort(words)
	return slices.Compact(words)
}

// separateWords returns the words of text in their order, with one space before and after each.
func separateWords(text string) string {
	separated := make([]byte, 0, len(text)+2)
	isInWord, wasUnspaced := false, false
	for _, character := range norm.NFC.String(FoldCase(norm.NFC.String(text))) {
		continuesWord := isInWord && isUnspaced(character) == wasUnspaced
		wasUnspaced = isUnspaced(character)
		// A mark belongs to the character before it, and those that make an emoji belong to no word.
		isInWord = wasUnspaced || unicode.In(character, unicode.Letter, unicode.Number) ||
			continuesWord && unicode.In(character, unicode.Mn, unicode.Mc) && !unicode.Is(unicode.Variation_Selector, character)
		if isInWord {
			if !continuesWord {
				separated = append(separated, ' ')
			}
			separated = utf8.AppendRune(separated, character)
		}
	}
	return string(append(separated, ' '))
}

// ListPhrases returns, as separateWords gives them, the parts of text without a space that have several words with digits,
// such as an address or a date. A note must have the words of each in that order.
func ListPhrases(text string) (phrases []string) {
	for part := range strings.FieldsSeq(text) {
		phrase := separateWords(part)
		numbers := slices.DeleteFunc(strings.Fields(phrase), func(word string) bool { return !strings.ContainsFunc(word, unicode.IsDigit) })
		if len(numbers) > 1 && !strings.ContainsFunc(phrase, isUnspaced) {
			phrases = append(phrases, phrase)
		}
	}
	return phrases
}

// splitNumber returns the digits of a word such as a ticket's, which has only letters before them, with and without leading
// zeros. Both are "" for any other word.
func splitNumber(word string) (digits, significant string) {
	if digits = strings.TrimLeftFunc(word, unicode.IsLetter); strings.TrimLeft(digits, "0123456789") != "" {
		return "", ""
	}
	return digits, strings.TrimLeft(digits, "0")
}

// listNumberWords returns the further words by which word is found.
func listNumberWords(word string) []string {
	digits, significant := splitNumber(word)
	return slices.DeleteFunc([]string{digits, significant}, func(number string) bool { return number == "" || number == word })
}

// listIndexedWords returns word, or each of its characters if its script is written without spaces.
func listIndexedWords(word string) []string {
	if strings.ContainsFunc(word, isUnspaced) {
		return strings.Split(word, "")
	}
	return []string{word}
}

// containsWord reports whether words has word, has it as the number of a word, or as a part if its script is written without spaces.
func containsWord(words []string, word string) bool {
	isPart := strings.ContainsFunc(word, isUnspaced)
	return slices.ContainsFunc(words, func(whole string) bool {
		digits, significant := splitNumber(whole)
		return word == whole || word == digits || word == significant || isPart && strings.Contains(whole, word)
	})
}
