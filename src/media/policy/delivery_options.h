#pragma once

#include <vector>

#include "media/policy/delivery_decision.h"

namespace ronde {

// Each function lists options from the cheapest to the one that meets `request`, or to the best that
// exists. Options that exceed the request when a smaller one meets it are left out.

std::vector<DeliveryOption> ListForwardOptions(const VideoSource& source, const SubscriptionRequest& request);

// The options' `location` is not set.
std::vector<DeliveryOption> ListRenditionOptions(const SubscriptionRequest& request, Codec codec);

}  // namespace ronde
