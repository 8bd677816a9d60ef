#pragma once

#include "call/home/cell_protection.h"
#include "call/home/claim_sweeper.h"
#include "call/home/directory_rebuilder.h"
#include "call/home/home_directory.h"
#include "call/home/restore_publication.h"
#include "call/home/restored_call_sweeper.h"
#include "gateway/sip/deployment_pin_store.h"

namespace ronde {

// What an incarnation has only if its cell is part of a deployment.
struct CellServices {
  // The references must outlive this object.
  CellServices(Scheduler& scheduler, Messenger& messenger, MembershipAgent& membership,
               MetadataStore& metadata_store, Counters& counters, CellTable& table,
               const std::vector<SocketAddress>& monitor_addresses)
      : remote_cells(scheduler, messenger, membership, table, monitor_addresses),
        directory_client(scheduler, messenger, monitor_addresses, table, counters),
        lease(scheduler, messenger, membership, table, directory_client, counters),
        context{scheduler,      messenger,        membership,   counters,
                metadata_store, directory_client, remote_cells, lease},
        table_observer(table.AddObserver([this] { remote_cells.HandleTableChange(); })) {
    remote_cells.SetDirectory(home_directory);
  }

  RemoteCells remote_cells;
  DirectoryClient directory_client;
  CellLease lease;
  const HomeContext context;
  const Registration table_observer;
  HomeDirectory home_directory{context};
  PartnerCell partner_cell{context};
  DirectoryRebuilder directory_rebuilder{context};
  DeploymentPinStore pin_store{context};
  ClaimSweeper claim_sweeper{context, [this] { return pin_store.ImportPins(); }};
  RestorePublication restore_publication{context};
  const Task<bool> restored_call_sweep = SweepRestoredCalls(context);
};

}  // namespace ronde
