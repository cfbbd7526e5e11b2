#pragma once

#include "local/manifest.h"

namespace dodeca {

// Writes a new private key, and a self-signed certificate for the addresses of the gateways.
Status create_gateway_certificate(const Manifest& manifest);

}  // namespace dodeca
