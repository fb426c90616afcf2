package main

// mutation removes one evidence condition from the product by replacing text that occurs once in a source file.
type mutation struct {
	condition, description string
	path                   string
	original, replacement  string
	// suffix is appended to the file.
	suffix string
}

const (
	checkPath    = "internal/verdict/fact/check.go"
	premisesPath = "internal/verdict/proof/packetpremises.go"
	samplerPath  = "agent/sampler.go"
)

func replace(condition, description, path, original, replacement string) mutation {
	return mutation{condition: condition, description: description, path: path, original: original, replacement: replacement}
}

// sourceMutations remove the conditions that are no premise of their own: those that make a fact true.
var sourceMutations = []mutation{
	replace("armed", "a receiver counts as armed before its rule was live", "internal/verdict/fact/set.go",
		"Valid: Interval{before.End, Always.End}", "Valid: Always"),
	replace("same epoch", "the arming of one epoch and the watermark of another prove silence", checkPath,
		"if fact.Epoch == e && fact.Valid.Contains(interval) {", "if fact.Valid.Contains(interval) {"),
	replace("watermark", "a watermark passes while some of its records are outstanding", "internal/verdict/evidence/epoch.go",
		"if waiting.GetRecordCount() > accountedCount {", "if waiting.GetRecordCount() > accountedCount && false {"),
	replace("watermark", "a gap is ignored", checkPath, "if gap.Epoch == e && ", "if false && "),
	replace("queue drain", "a watermark is issued over packets that wait in the datapath", "agent/watermark.go",
		"a.config.Datapath.Drain(t.tag, func() { a.finishWatermark(t, watermark) })", "a.finishWatermark(t, watermark)"),
	replace("transit bound", "silence counts from the moment of the leave", premisesPath,
		"End.Add(q.getTransitTime(q.epoch.Hop, q.receiver))", "End"),
	replace("byte order", "a swapped packet ID is not restored", "mark/mark.go",
		"packetField = bits.ReverseBytes16(packetField)", "_ = bits.ReverseBytes16(packetField)"),
	replace("byte order", "a swapped tag is not restored", "mark/mark.go",
		"tagField = bits.ReverseBytes64(tagField)", "_ = bits.ReverseBytes64(tagField)"),
	replace("grant accounting", "an agent accepts a grant of another epoch", samplerPath, "if request.GetGrantEpoch() == t.epoch {", "if true {"),
	replace("grant accounting", "a grant that is delivered twice counts twice", samplerPath,
		"grant.GetFirst() >= nextID &&", "(grant.GetFirst() >= nextID || true) &&"),
	replace("grant accounting", "granted IDs count as unused without a watermark", "internal/verdict/proof/analysis.go",
		"case !fact.IsClosed(sampler.GetState()) && !epoch.GetIsComplete():", "case false:"),
	replace("grant accounting", "a marked packet without any record counts as unused", "internal/verdict/proof/analysis.go",
		"used.add(packetID)", "a.UnusedCounts[grantIndex]++"),
	replace("grant accounting", "an ended epoch counts as complete before its records are held", "internal/verdict/evidence/epoch.go",
		"&& e.accounted.countPrefix() == count && len(e.accounted) == int(min(count, 1))", "|| count > 0"),
	replace("grant accounting", "an ended epoch counts as complete after a gap", "agent/recovery.go",
		"ended.log.records.isRecoverable()", "true"),
	replace("intact mark", "a list of corrupt marks proves their absence before it began", checkPath,
		"case e.covers(CorruptionListed, interval):", "case true:"),
	replace("intact mark", "a counter proves the loss of packets that were sent before it was live", "internal/verdict/evidence/requestedcounters.go",
		"receiver.clock.Latest(value.GetArmedSince()) <= from", "from != 0"),
	replace("intact mark", "a mark counts as lost although an equal packet arrived", "internal/verdict/evidence/linkfingerprints.go",
		"case query.getMaxCount() > 0:", "case false:"),
	replace("intact mark", "a ring proves the absence of packets from before it began", "internal/verdict/evidence/linkfingerprints.go",
		"case query.isComplete(query.message.GetStart()):", "default:"),
	replace("intact mark", "a link is named although it loses only marked packets", "internal/verdict/evidence/markcheck.go",
		"s.doubtFinalLoss(link)", "_ = link"),
	replace("compact mark", "a replayed arrive is judged by an earlier watermark", "internal/verdict/evidence/join.go",
		"return watermark != nil && v.time", "return false && v.time"),
	replace("compact mark", "a claim covers packets from before it is complete", "internal/verdict/evidence/claims.go",
		" && epoch.clock.Latest(completeSince) <= departure.StartTime", ""),
	replace("compact mark", "a watermark covers a claim whose records follow it", "internal/verdict/evidence/claims.go",
		"case isCovered && recordCount <= epoch.Watermark().GetRecordCount():", "case isCovered:"),
}
