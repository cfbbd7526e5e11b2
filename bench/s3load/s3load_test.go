package main

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

const (
	// fixedSize exceeds bufferSize, so that verification spans several reads.
	fixedSize     = `{"min": 300001, "max": 300001, "weight": 1}`
	variableSize  = `{"min": 0, "max": 20000, "weight": 1}`
	allOperations = `"get": 3, "range_get": 3, "head": 1, "put_new": 1, "overwrite": 2, "delete": 1, "list": 1`
)

func runAgainstMock(t *testing.T, injected fault, sizes, mix string, extraArguments ...string) (int, runReport) {
	t.Helper()
	server := httptest.NewServer(createMockServer(injected))
	defer server.Close()
	return runAgainstServer(t, server, sizes, mix, extraArguments...)
}

func runAgainstServer(t *testing.T, server *httptest.Server, sizes, mix string, extraArguments ...string) (int, runReport) {
	t.Helper()
	workloadPath := filepath.Join(t.TempDir(), "workload.json")
	text := fmt.Sprintf(`{"name": "ignored", "object_count": %d, "key_pattern": "a b/{year}/{month}/{hex}/{index}",
		"sizes": [%s], "zipf": 0.99, "mix": {%s}, "range_bytes": 1001, "connections": 8, "duration_s": 0.3}`,
		mockObjectCount, sizes, mix)
	if err := os.WriteFile(workloadPath, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	var stdout, stderr bytes.Buffer
	arguments := []string{"--endpoints", server.URL, "--access-key", "a", "--secret-key", "s", "--workload", workloadPath}
	status := runCommand(append(arguments, extraArguments...), &stdout, &stderr)
	var report runReport
	if err := json.Unmarshal(stdout.Bytes(), &report); err != nil {
		t.Errorf("stdout is not JSON: %v; stderr: %s", err, &stderr)
	}
	return status, report
}

func TestClassifiesResponses(t *testing.T) {
	type classification struct {
		exitStatus                    int
		hasWrong, hasStale, hasErrors bool
	}
	valid := classification{exitStatus: exitSuccess}
	failed := classification{exitStatus: exitSuccess, hasErrors: true}
	stale := classification{exitStatus: exitViolation, hasStale: true}
	wrong := classification{exitStatus: exitViolation, hasWrong: true}
	for _, testCase := range []struct {
		injected   fault
		sizes, mix string
		expected   classification
	}{
		{faultNone, variableSize, allOperations, valid},
		{faultNone, fixedSize, allOperations, valid},
		{faultChunkedBody, variableSize, `"get": 1, "overwrite": 1`, valid},
		{faultIndeterminateWrite, variableSize, allOperations, failed},
		{faultClosedConnection, fixedSize, `"get": 1`, failed},
		{faultIgnoredOverwrite, fixedSize, `"get": 1, "overwrite": 1`, stale},
		{faultIgnoredOverwrite, fixedSize, `"range_get": 1, "overwrite": 1`, stale},
		{faultIgnoredOverwrite, fixedSize, `"head": 1, "overwrite": 1`, stale},
		{faultIgnoredDelete, fixedSize, `"get": 1, "delete": 1`, stale},
		{faultIgnoredDelete, fixedSize, `"list": 1, "delete": 1`, stale},
		{faultCorruptLastByte, fixedSize, `"get": 1`, wrong},
		{faultMixedVersions, fixedSize, `"get": 1, "overwrite": 1`, wrong},
		{faultShortBody, fixedSize, `"get": 1`, wrong},
		{faultShiftedRange, fixedSize, `"range_get": 1`, wrong},
		{faultIgnoredRange, fixedSize, `"range_get": 1`, wrong},
	} {
		t.Run(string(testCase.injected), func(t *testing.T) {
			status, report := runAgainstMock(t, testCase.injected, testCase.sizes, testCase.mix)
			actual := classification{status, report.Wrong > 0, report.Stale > 0, report.Total.ErrorCount > 0}
			if actual != testCase.expected || report.Total.Count == 0 {
				t.Errorf("mix={%s}: actual %+v, expected %+v; total %+v", testCase.mix, actual, testCase.expected, report.Total)
			}
		})
	}
}

func TestVerifyAfterDetectsLostKeys(t *testing.T) {
	status, report := runAgainstMock(t, faultLostNewKey, variableSize, `"put_new": 1`, "--verify-after")
	if status != exitViolation || report.Stale != report.Total.Count {
		t.Errorf("exit status %d with %d stale, expected %d with %d", status, report.Stale, exitViolation, report.Total.Count)
	}
}

func TestVerifyAfterDetectsUnreadableKeys(t *testing.T) {
	status, report := runAgainstMock(t, faultUnavailableRead, variableSize, `"overwrite": 1`, "--verify-after")
	if status != exitUnreadableKeys || report.VerifyAfter.Errors["503"] != mockObjectCount {
		t.Errorf("exit status %d with errors %v, expected %d", status, report.VerifyAfter.Errors, exitUnreadableKeys)
	}
}

// The stall covers 75% of the schedule, so it must raise the median although it blocks one request.
func TestOpenLoopLatencyIncludesQueueing(t *testing.T) {
	_, report := runAgainstMock(t, faultStall, variableSize, `"get": 1`, "--rate", "500", "--connections", "1", "--duration", "0.4")
	if report.Total.Count != 200 || report.Total.P50Ms < 50 {
		t.Errorf("count=%d p50_ms=%g, expected count=200 and p50_ms >= 50", report.Total.Count, report.Total.P50Ms)
	}
}

func TestWindowsSeparateReadsWritesAndFirstBytes(t *testing.T) {
	phase := &recorder{start: time.Now().Add(-25 * time.Second)}
	readStart := phase.start.Add(time.Second)
	phase.recordOutcome(0, operationGet, &outcome{firstByteTime: readStart.Add(3 * time.Millisecond)}, readStart)
	phase.recordOutcome(1, operationHead, &outcome{}, readStart)
	phase.recordOutcome(2, operationDelete, &outcome{}, phase.start.Add(21*time.Second))
	var counts [][3]int64
	windows := phase.buildReport().Windows
	for _, window := range windows {
		counts = append(counts, [3]int64{window.Reads.Count, window.Writes.Count, window.FirstByte.Count})
	}
	if expected := [][3]int64{{2, 0, 1}, {0, 0, 0}, {0, 1, 0}}; !reflect.DeepEqual(counts, expected) {
		t.Fatalf("counts=%v, expected %v", counts, expected)
	}
	if windows[0].FirstByte.MaxMs != 3 || windows[0].Reads.MaxMs < 24000 {
		t.Errorf("first_byte=%+v reads=%+v", windows[0].FirstByte, windows[0].Reads)
	}
}

func TestWindowHistogramsCountEachBucket(t *testing.T) {
	phase := &recorder{start: time.Now()}
	window := extendTimeline(phase.shards[0].byWindow, 0)
	for _, microseconds := range []time.Duration{100, 100, 50000} {
		window[0].reads.addOutcome(&outcome{}, microseconds*time.Microsecond)
	}
	window[0].writes.addOutcome(&outcome{}, 7*time.Microsecond)
	phase.shards[0].byWindow = window
	report := phase.buildReport().Windows[0]
	if expected := map[int64]int64{101: 2, 50176: 1}; !reflect.DeepEqual(report.ReadHistogram, expected) {
		t.Errorf("read_histogram_us=%v, expected %v", report.ReadHistogram, expected)
	}
	if expected := map[int64]int64{8: 1}; !reflect.DeepEqual(report.WriteHistogram, expected) {
		t.Errorf("write_histogram_us=%v, expected %v", report.WriteHistogram, expected)
	}
}

func TestPreloadOnlySkipsTheTimedPhase(t *testing.T) {
	status, report := runAgainstMock(t, faultNone, variableSize, allOperations, "--preload-only")
	if status != exitSuccess || report.Preload.Count != mockObjectCount || report.Total != nil {
		t.Errorf("status=%d preload=%+v total=%+v", status, report.Preload, report.Total)
	}
}

func TestStalenessRequiresRealTimeOrder(t *testing.T) {
	w := &workload{Sizes: []sizeBand{{Min: 1, Max: 1}}, bandWeights: []float64{1}}
	history := createKeyHistory("key")
	checkVerdict := func(staleBefore uint64, written objectVersion, expected verdict) {
		t.Helper()
		_, actual := history.findVersion(staleBefore, func(v *objectVersion) bool { return v.startTick == written.startTick })
		if actual != expected {
			t.Errorf("verdict %d, expected %d", actual, expected)
		}
	}
	// Overlapping writes may take effect in either order.
	firstNumber, first := history.beginWrite(w, 1, false)
	secondNumber, second := history.beginWrite(w, 1, false)
	history.acknowledgeWrite(firstNumber, 0)
	history.acknowledgeWrite(secondNumber, 0)
	_, failed := history.beginWrite(w, 1, false)
	lastNumber, _ := history.beginWrite(w, 1, false)
	concurrentRead, _ := history.beginRead()
	history.acknowledgeWrite(lastNumber, 0)
	laterRead, _ := history.beginRead()

	checkVerdict(concurrentRead, first, verdictValid)
	checkVerdict(concurrentRead, second, verdictValid)
	checkVerdict(laterRead, first, verdictStale)
	checkVerdict(laterRead, second, verdictStale)
	checkVerdict(laterRead, failed, verdictValid)
}

func TestContentIsIncompressible(t *testing.T) {
	content := make([]byte, 1<<20)
	fillContent(content, deriveContentSeed(1, "key", 1), 0)
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	writer.Write(content)
	writer.Close()
	if compressed.Len() < len(content) {
		t.Errorf("%d bytes compressed to %d", len(content), compressed.Len())
	}
}

func TestHistogramErrorIsBounded(t *testing.T) {
	for value := uint64(0); value < 1e9; value += value/100 + 1 {
		bound := uint64(getBucketUpperBound(getBucketIndex(value)).Microseconds())
		if bound <= value || bound > value+value/64+1 {
			t.Fatalf("bucket of %d us has the upper bound %d us", value, bound)
		}
	}
}

func TestGeneratorsShareOneBucket(t *testing.T) {
	const generatorCount = 3
	for injected, expectedStatus := range map[fault]int{faultNone: exitSuccess, faultCorruptLastByte: exitViolation} {
		server := httptest.NewServer(createMockServer(injected))
		defer server.Close()
		statuses := make(chan int)
		for index := 0; index < generatorCount; index++ {
			go func(index int) {
				status, _ := runAgainstServer(t, server, variableSize, allOperations, "--verify-after",
					fmt.Sprint("--generator-count=", generatorCount), fmt.Sprint("--generator-index=", index))
				statuses <- status
			}(index)
		}
		for index := 0; index < generatorCount; index++ {
			if status := <-statuses; status != expectedStatus {
				t.Errorf("fault=%q: exit status %d, expected %d", injected, status, expectedStatus)
			}
		}
	}
}
