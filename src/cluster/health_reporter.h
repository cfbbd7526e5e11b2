#pragma once

#include "cluster/cluster_connection.h"
#include "protocol/health_protocol.h"

namespace dodeca {

// Returns the certificates that the process serves now.
using CertificateSource = std::function<std::vector<CertificateValidity>()>;

// Adds what the process knows to `request`, and sends it within kHealthReportInterval.
using HealthSender =
    std::function<Task<Result<ReportHealthRequest::Response>>(ReportHealthRequest request)>;

// Reports every kHealthReportInterval, and measures the clock offset. Never completes.
// `get_certificates` may be empty.
Task<> send_health_reports(Runtime& runtime, std::string process,
                           CertificateSource get_certificates, HealthSender send_report);

Task<Result<ReportHealthRequest::Response>> send_health_report(ClusterConnection& connection,
                                                               ReportHealthRequest request);

}  // namespace dodeca
