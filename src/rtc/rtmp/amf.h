#pragma once

// Action Message Format 0, as far as the commands of a publisher and their responses need it.

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace ronde {

// std::monostate is null. A value that is read is also null if it has none of these types.
using AmfScalar = std::variant<std::monostate, double, std::string>;
using AmfObject = std::map<std::string, AmfScalar, std::less<>>;
using AmfValue = std::variant<std::monostate, double, std::string, AmfObject>;

// Each string must be shorter than 64 KiB.
Bytes WriteAmfValues(const std::vector<AmfValue>& values);
void AppendAmfEcmaArray(Bytes& output, const AmfObject& object);
// An ECMA array or a typed object is read as an object, and a reference as null.
Result<std::vector<AmfValue>> ReadAmfValues(ByteView input);

}  // namespace ronde
