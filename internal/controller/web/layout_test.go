package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

// findLayoutFaults lists the texts of graphs that are illegible, cut, outside their box or overlapping, and the focus
// if it is scrolled out of view or, in a wide window, below it.
const findLayoutFaults = `[...document.querySelectorAll(".canvas")].flatMap((canvas) => {
	const getBox = (element) => element.getBoundingClientRect();
	const contains = (outer, inner) => inner.left >= outer.left - 1 && inner.right <= outer.right + 1 && inner.top >= outer.top - 2 && inner.bottom <= outer.bottom + 2;
	const overlaps = (a, b) => Math.min(a.right, b.right) - Math.max(a.left, b.left) > 1 && Math.min(a.bottom, b.bottom) - Math.max(a.top, b.top) > 2;
	const graph = canvas.querySelector("svg"), faults = [];
	const scale = getBox(graph).width / graph.viewBox.baseVal.width, parts = [...graph.querySelectorAll("rect, .caption")];
	for (const text of graph.querySelectorAll("text")) {
		const box = text.matches(".caption") ? graph : text.parentNode.querySelector("rect");
		if (!contains(getBox(box), getBox(text)) || text.textContent.includes("…")) faults.push("cut: " + text.textContent);
		if (parseFloat(getComputedStyle(text).fontSize) * scale < 9.5) faults.push("too small: " + text.textContent);
	}
	parts.forEach((part, index) => {
		if (parts.slice(0, index).some((other) => overlaps(getBox(part), getBox(other)))) faults.push("overlapping: " + part.parentNode.textContent);
	});
	for (const part of graph.querySelectorAll(".focus rect, .focus text")) {
		const isBelow = innerWidth >= 1280 && getBox(part).bottom > innerHeight;
		if (!contains(getBox(canvas), getBox(part)) || isBelow) faults.push("out of view: " + part.parentNode.textContent);
	}
	return faults;
}).join("\n")`

func TestBrowserShowsTheLossSiteLegiblyAtEveryWidth(t *testing.T) {
	tab := startBrowser(t, apitest.StartServer(t, newSite().handler).URL)
	tab.signIn("/", apitest.ViewerToken)
	for _, size := range [][2]int64{{1280, 720}, {390, 800}} {
		tab.do(chromedp.EmulateViewport(size[0], size[1]))
		for _, trace := range apitest.NewExamples() {
			if trace.GetId() == "hostile" {
				continue
			}
			tab.open("/traces/" + trace.GetId())
			tab.inspectPage(fmt.Sprint(trace.GetId(), "-", size[0]))
			if result := trace.GetVerdict().GetDirections()[trace.GetVerdict().GetDirection()-1]; result.GetLostCount()+result.GetUnprovenCount() > 0 {
				tab.waitForCount(".focus", 1)
			}
			if faults := tab.evaluate(findLayoutFaults); faults != "" {
				t.Errorf("%s at %d px:\n%s", trace.GetId(), size[0], faults)
			}
		}
		for name, path := range map[string]string{"form": "/", "history": "/traces", "incidents": "/incidents"} {
			tab.open(path)
			tab.inspectPage(fmt.Sprint(name, "-", size[0]))
		}
	}
}

func TestBrowserShowsALinksOwnCountsWhereBranchesCross(t *testing.T) {
	tab := startBrowser(t, apitest.StartServer(t, newSite().handler).URL)
	tab.signIn("/traces/crossing", apitest.ViewerToken)
	const readTextsInRedBox = `(() => {
		const box = document.querySelector(".edge.loss rect").getBoundingClientRect();
		return [...document.querySelectorAll(".edge text")].filter((text) => {
			const { left, right, top, bottom } = text.getBoundingClientRect();
			return left < box.right && right > box.left && top < box.bottom && bottom > box.top;
		}).map((text) => text.textContent).join("|");
	})()`
	if actual, expected := tab.evaluate(readTextsInRedBox), "77|Geneve|37 lost"; actual != expected {
		t.Errorf("the red box shows %q, expected %q", actual, expected)
	}
	tab.waitForText(".grid .axis", "02:00:08")
	tab.waitForCount(".timeline .loss", 4)
}

func TestBrowserKeepsTheScrollPositionOfARunningTrace(t *testing.T) {
	tab := startBrowser(t, apitest.StartServer(t, newSite().handler).URL)
	tab.do(chromedp.EmulateViewport(390, 800))
	tab.signIn("/?vm=running&flow=tcp+10.0.1.5+to+10.0.2.9", apitest.TracerToken)
	tab.follow("#start")
	tab.waitForCount(".canvas", 1)
	markedCount := tab.evaluate("document.querySelector('.canvas').scrollLeft = 90, String(parseInt(document.querySelector('.counts').textContent))")
	tab.waitUntil("parseInt(document.querySelector('.counts').textContent) >= 3 + " + markedCount)
	if position := tab.evaluate("String(document.querySelector('.canvas').scrollLeft)"); position != "90" {
		t.Errorf("scrollLeft = %s after three updates, expected 90", position)
	}
}
