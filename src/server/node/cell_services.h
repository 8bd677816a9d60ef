#pragma once

#include "call/home/claim_sweeper.h"
#include "call/home/home_directory.h"
#include "gateway/sip/deployment_pin_store.h"

namespace ronde {

// What an incarnation has only if its cell is part of a deployment.
struct CellServices {
  // The references must outlive this object.
  CellServices(Scheduler& scheduler, Messenger& messenger, Membership& membership,
               MetadataStore& metadata_store, Counters& counters, const CellTable& table,
               const std::vector<SocketAddress>& monitor_addresses)
      : remote_cells(scheduler, messenger, membership, table, monitor_addresses),
        directory_client(scheduler, messenger, monitor_addresses, counters),
        context{scheduler, messenger, membership, counters, metadata_store, directory_client, remote_cells} {
    remote_cells.SetDirectory(home_directory);
  }

  RemoteCells remote_cells;
  DirectoryClient directory_client;
  const HomeContext context;
  HomeDirectory home_directory{context};
  DeploymentPinStore pin_store{context};
  ClaimSweeper claim_sweeper{context, [this] { return pin_store.ImportPins(); }};
};

}  // namespace ronde
