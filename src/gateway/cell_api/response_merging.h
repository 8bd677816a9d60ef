#pragma once

// Combines the answers of several cells to one request.

#include <boost/json/object.hpp>
#include <span>

namespace ronde {

struct ListingFormat {
  std::string_view items_field;
  std::string_view id_field;
  // Maps an ID or a cursor to a text that sorts like the listing.
  std::string (*get_sort_key)(const std::string& id);
};

extern const ListingFormat kCallListing;
extern const ListingFormat kRecordingListing;
extern const ListingFormat kNodeListing;

// Adds numbers, joins arrays, and combines flags with "and" and objects by field. Otherwise, and for
// "answering_node", the first value that is not null stays.
void MergeFields(boost::json::object& total, const boost::json::object& part);

// `pages` answer the same query, and there is at least one. The result ends at the lowest of their cursors,
// beyond which a cell has not searched.
boost::json::object MergePages(const ListingFormat& format, std::span<const boost::json::object> pages,
                               size_t limit);

// If `response` is one cell's answer to GET /v1/cluster, copies the state of its control hosts to the array
// "cells", where `MergeFields` keeps it apart from that of the other cells.
void AddCellHealth(boost::json::object& response, const std::string& cell_name);

}  // namespace ronde
