// Command s3load generates S3 load and verifies every response. See README.md.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"strings"
	"time"
)

const (
	exitSuccess        = 0
	exitViolation      = 1 // a wrong or stale response
	exitSetupFailure   = 2 // invalid arguments, or a failed preload
	exitUnreadableKeys = 3 // --verify-after could not read every key
)

type options struct {
	endpoints                            []string // host:port
	accessKey, secretKey, region, bucket string
	seed                                 uint64
	timeout, phaseTimeout                time.Duration
	setupConnections                     int
	maxWriteBytes                        int64
	verifyAfter, signPayload             bool
	skipPreload, preloadOnly             bool
	printHottestKey                      bool
	startUnixMs                          int64
}

type runReport struct {
	Seed              uint64   `json:"seed"`
	Connections       int      `json:"connections"`
	Rate              float64  `json:"rate"`
	HottestKey        string   `json:"hottest_key"`
	Wrong             int64    `json:"wrong"`
	Stale             int64    `json:"stale"`
	CPUSeconds        float64  `json:"cpu_s"`
	WriteLimitReached bool     `json:"write_limit_reached"`
	Preload           *summary `json:"preload,omitempty"`
	VerifyAfter       *summary `json:"verify_after,omitempty"`
	phaseReport
}

func parseEndpoints(list string) ([]string, error) {
	var endpoints []string
	for _, entry := range strings.Split(list, ",") {
		endpoint := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(entry), "http://"), "/")
		if _, _, err := net.SplitHostPort(endpoint); err != nil || strings.Contains(endpoint, "/") {
			return nil, fmt.Errorf("--endpoints entry %q is not of the form [http://]host:port", entry)
		}
		endpoints = append(endpoints, endpoint)
	}
	return endpoints, nil
}

func parseArguments(arguments []string, stderr io.Writer) (*options, *workload, error) {
	o := &options{}
	flags := flag.NewFlagSet("s3load", flag.ContinueOnError)
	flags.SetOutput(stderr)
	endpointList := flags.String("endpoints", "", "comma-separated [http://]host:port list (required)")
	workloadPath := flags.String("workload", "", "workload JSON file (required)")
	flags.StringVar(&o.accessKey, "access-key", "", "access key (default $AWS_ACCESS_KEY_ID)")
	flags.StringVar(&o.secretKey, "secret-key", "", "secret key (default $AWS_SECRET_ACCESS_KEY)")
	flags.StringVar(&o.region, "region", "us-east-1", "SigV4 region")
	flags.StringVar(&o.bucket, "bucket", "s3load", "bucket; created if absent, otherwise it must be empty")
	flags.Uint64Var(&o.seed, "seed", 1, "seed of object sizes, object content and request selection")
	duration := flags.Float64("duration", 0, "override of the workload's duration_s")
	connections := flags.Int("connections", 0, "override of the workload's connections")
	rate := flags.Float64("rate", 0, "override of the workload's rate, in requests/s; 0 is closed loop")
	flags.DurationVar(&o.timeout, "timeout", 60*time.Second, "request timeout, counted from the scheduled start")
	flags.DurationVar(&o.phaseTimeout, "phase-timeout", 10*time.Minute, "time limit of the preload and of --verify-after")
	flags.IntVar(&o.setupConnections, "setup-connections", 64, "connection count of the preload and of --verify-after")
	flags.Int64Var(&o.maxWriteBytes, "max-write-bytes", 0, "end the timed phase after this many acknowledged PUT bytes; 0 is unlimited")
	flags.BoolVar(&o.verifyAfter, "verify-after", false, "read back every key after the timed phase")
	flags.BoolVar(&o.skipPreload, "skip-preload", false, "reuse an unmodified preload of the same seed and workload")
	flags.BoolVar(&o.preloadOnly, "preload-only", false, "stop after the preload; a later run can use --skip-preload")
	flags.BoolVar(&o.signPayload, "sign-payload", false, "sign the SHA-256 of each request body instead of UNSIGNED-PAYLOAD")
	flags.BoolVar(&o.printHottestKey, "print-hottest-key", false, "only print the most popular key of --workload")
	flags.Int64Var(&o.startUnixMs, "start-unix-ms", 0, "delay the timed phase until this time")
	generatorCount := flags.Int("generator-count", 1, "number of generators that share the bucket, with one seed")
	generatorIndex := flags.Int("generator-index", 0, "this generator writes the keys with this index modulo --generator-count")
	if err := flags.Parse(arguments); err != nil {
		return nil, nil, err
	}
	if o.printHottestKey {
		w, err := loadWorkload(*workloadPath)
		return o, w, err
	}
	if o.accessKey == "" {
		o.accessKey = os.Getenv("AWS_ACCESS_KEY_ID")
	}
	if o.secretKey == "" {
		o.secretKey = os.Getenv("AWS_SECRET_ACCESS_KEY")
	}
	switch {
	case flags.NArg() > 0:
		return nil, nil, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case *endpointList == "" || *workloadPath == "":
		return nil, nil, fmt.Errorf("--endpoints and --workload are required")
	case o.accessKey == "" || o.secretKey == "":
		return nil, nil, fmt.Errorf("set --access-key and --secret-key, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case o.preloadOnly && o.skipPreload:
		return nil, nil, fmt.Errorf("--preload-only and --skip-preload exclude each other")
	case o.setupConnections <= 0 || o.timeout <= 0:
		return nil, nil, fmt.Errorf("--setup-connections=%d and --timeout=%s must be positive", o.setupConnections, o.timeout)
	}
	var err error
	if o.endpoints, err = parseEndpoints(*endpointList); err != nil {
		return nil, nil, err
	}
	w, err := loadWorkload(*workloadPath)
	if err != nil {
		return nil, nil, err
	}
	w.generatorIndex, w.generatorCount = *generatorIndex, *generatorCount
	flags.Visit(func(f *flag.Flag) {
		switch f.Name {
		case "duration":
			w.DurationS = *duration
		case "connections":
			w.Connections = *connections
		case "rate":
			w.Rate = *rate
		}
	})
	return o, w, w.buildDistributions()
}

func runCommand(arguments []string, stdout, stderr io.Writer) int {
	logger := log.New(stderr, "s3load: ", 0)
	o, w, err := parseArguments(arguments, stderr)
	if err == flag.ErrHelp {
		return exitSuccess
	} else if err != nil {
		logger.Print(err)
		return exitSetupFailure
	}
	if o.printHottestKey {
		fmt.Fprintln(stdout, w.formatKey(0))
		return exitSuccess
	}
	r := &runner{options: o, workload: w, logger: logger}
	report := runReport{Seed: o.seed, Connections: w.Connections, Rate: w.Rate, HottestKey: w.formatKey(0)}
	if report.Preload, err = r.preloadObjects(); err != nil {
		logger.Print(err)
		return exitSetupFailure
	}
	if !o.preloadOnly {
		report.phaseReport, report.CPUSeconds = r.runTimedPhase()
		report.WriteLimitReached = r.isWriteLimitReached()
		report.Wrong, report.Stale = report.Total.Wrong, report.Total.Stale
	}
	if o.verifyAfter {
		report.VerifyAfter = r.verifyAllKeys()
		report.Wrong += report.VerifyAfter.Wrong
		report.Stale += report.VerifyAfter.Stale
	}
	err = json.NewEncoder(stdout).Encode(report)
	switch {
	case report.Wrong+report.Stale > 0:
		return exitViolation
	case err != nil:
		logger.Printf("writing the report failed: %v", err)
		return exitSetupFailure
	case o.verifyAfter && report.VerifyAfter.ErrorCount > 0:
		return exitUnreadableKeys
	}
	return exitSuccess
}

func main() { os.Exit(runCommand(os.Args[1:], os.Stdout, os.Stderr)) }
