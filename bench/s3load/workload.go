package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand"
	"os"
	"sort"
	"strconv"
	"strings"
)

type operation int

const (
	operationGet operation = iota
	operationRangeGet
	operationHead
	operationPutNew
	operationOverwrite
	operationDelete
	operationList
	operationCount
)

var operationNames = [operationCount]string{
	"get", "range_get", "head", "put_new", "overwrite", "delete", "list",
}

func (op operation) isWrite() bool {
	return op == operationPutNew || op == operationOverwrite || op == operationDelete
}

type sizeBand struct {
	Min    int64   `json:"min"`
	Max    int64   `json:"max"`
	Weight float64 `json:"weight"`
}

type workload struct {
	ObjectCount int                `json:"object_count"`
	KeyPattern  string             `json:"key_pattern"`
	Sizes       []sizeBand         `json:"sizes"`
	Zipf        float64            `json:"zipf"`
	Mix         map[string]float64 `json:"mix"`
	RangeBytes  int64              `json:"range_bytes"`
	Connections int                `json:"connections"`
	Rate        float64            `json:"rate"`
	DurationS   float64            `json:"duration_s"`

	// Each key is written only by the generator that owns it, and read by all.
	generatorIndex, generatorCount int

	// Cumulative weights, computed by buildDistributions.
	bandWeights, operationWeights, keyWeights, ownedKeyWeights []float64
}

// getOwnedKeyIndex returns the index of this generator's key with the given ordinal.
func (w *workload) getOwnedKeyIndex(ordinal int) int {
	return ordinal*w.generatorCount + w.generatorIndex
}

func (w *workload) isKeyOwned(index int) bool { return index%w.generatorCount == w.generatorIndex }

// buildKeyWeights returns the popularity of the owned keys, relative to the mean of the generators.
func (w *workload) buildKeyWeights() float64 {
	total, ownedTotal := 0.0, 0.0
	for index := 0; index < w.ObjectCount; index++ {
		weight := math.Pow(float64(index+1), -w.Zipf)
		total += weight
		w.keyWeights = append(w.keyWeights, total)
		if w.isKeyOwned(index) {
			ownedTotal += weight
			w.ownedKeyWeights = append(w.ownedKeyWeights, ownedTotal)
		}
	}
	return ownedTotal * float64(w.generatorCount) / math.Max(total, 1)
}

func loadWorkload(path string) (*workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w := &workload{KeyPattern: "{hex}/{index}", RangeBytes: 1 << 20, Connections: 64, DurationS: 30, generatorCount: 1}
	if err := json.Unmarshal(data, w); err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// buildDistributions validates the workload and computes its cumulative weights.
func (w *workload) buildDistributions() error {
	if w.ObjectCount < 0 || w.Zipf < 0 || w.Rate < 0 {
		return fmt.Errorf("object_count=%d, zipf=%g and rate=%g must not be negative", w.ObjectCount, w.Zipf, w.Rate)
	}
	if w.Connections <= 0 || w.DurationS <= 0 || w.RangeBytes <= 0 {
		return fmt.Errorf("connections=%d, duration_s=%g and range_bytes=%d must be positive", w.Connections, w.DurationS, w.RangeBytes)
	}
	if !strings.Contains(w.KeyPattern, "{index}") {
		return fmt.Errorf("key_pattern=%q does not contain {index}", w.KeyPattern)
	}
	if w.generatorIndex < 0 || w.generatorIndex >= w.generatorCount || w.ObjectCount > 0 && w.generatorCount > w.ObjectCount {
		return fmt.Errorf("--generator-index=%d must be in [0, --generator-count=%d), and that count at most object_count=%d",
			w.generatorIndex, w.generatorCount, w.ObjectCount)
	}
	ownedPopularity := w.buildKeyWeights()
	total := 0.0
	for _, band := range w.Sizes {
		if band.Min < 0 || band.Max < band.Min || band.Weight < 0 {
			return fmt.Errorf("sizes entry %+v requires 0 <= min <= max and weight >= 0", band)
		}
		total += band.Weight
		w.bandWeights = append(w.bandWeights, total)
	}
	if total == 0 {
		return fmt.Errorf("sizes has no entry with a positive weight")
	}
	total = 0
	recognizedCount := 0
	for index, name := range operationNames {
		weight, isPresent := w.Mix[name]
		if isPresent {
			recognizedCount++
		}
		if weight < 0 {
			return fmt.Errorf("mix.%s=%g must not be negative", name, weight)
		}
		if weight > 0 && w.ObjectCount == 0 && operation(index) != operationPutNew {
			return fmt.Errorf("mix.%s=%g requires object_count > 0", name, weight)
		}
		if operation(index) == operationOverwrite {
			weight *= ownedPopularity
		}
		total += weight
		w.operationWeights = append(w.operationWeights, total)
	}
	if total == 0 || recognizedCount != len(w.Mix) {
		return fmt.Errorf("mix=%v requires a positive weight and only the operations %v", w.Mix, operationNames)
	}
	return nil
}

// selectWeighted maps fraction in [0, 1) to an index of cumulativeWeights.
func selectWeighted(cumulativeWeights []float64, fraction float64) int {
	lastIndex := len(cumulativeWeights) - 1
	target := fraction * cumulativeWeights[lastIndex]
	return sort.Search(lastIndex, func(index int) bool { return cumulativeWeights[index] > target })
}

func convertToFraction(value uint64) float64 { return float64(value>>11) / (1 << 53) }

func (w *workload) selectOperation(random *rand.Rand) operation {
	return operation(selectWeighted(w.operationWeights, random.Float64()))
}

func (w *workload) selectKeyIndex(random *rand.Rand) int {
	if w.Zipf == 0 {
		return random.Intn(w.ObjectCount)
	}
	return selectWeighted(w.keyWeights, random.Float64())
}

// deriveSize selects a band by weight, then a log-uniform size within the band.
func (w *workload) deriveSize(contentSeed uint64) int64 {
	band := w.Sizes[selectWeighted(w.bandWeights, convertToFraction(mixBits(contentSeed)))]
	if band.Min == band.Max {
		return band.Min
	}
	// The logarithm is taken of size+1, so that min may be 0.
	low, high := float64(band.Min+1), float64(band.Max+2)
	size := int64(low*math.Pow(high/low, convertToFraction(mixBits(contentSeed+1)))) - 1
	return selectMinimum(size, band.Max)
}

func (w *workload) formatKey(index int) string {
	hash := mixBits(uint64(index))
	key := strings.ReplaceAll(w.KeyPattern, "{index}", strconv.Itoa(index))
	key = strings.ReplaceAll(key, "{year}", strconv.Itoa(2000+int(hash>>8%25)))
	key = strings.ReplaceAll(key, "{month}", strconv.Itoa(101 + int(hash>>32%12))[1:])
	return strings.ReplaceAll(key, "{hex}", strconv.FormatUint(0x100|hash&0xff, 16)[1:])
}
