#include "gateway/webhook/event_queue.h"

#include <gmock/gmock.h>

#include "call/state/call_keys.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string GetKey(uint64_t sequence) { return GetOutboxKey("call", sequence); }

std::vector<std::string> AddEvents(EventQueue& queue, uint64_t sequence, size_t event_count,
                                   const std::shared_ptr<OutboxPage>& page = nullptr) {
  return queue.AddEntry(GetKey(sequence), OutboxFormat::Encode({std::vector<CallEvent>(event_count)}), page,
                        {});
}

std::vector<std::string> AddLoss(EventQueue& queue, const EventQueue::Loss& loss) {
  return queue.AddEntry(loss.write.key, loss.write.value.value(), nullptr, {});
}

std::vector<std::string> DeliverBatch(EventQueue& queue) {
  const EventQueue::Batch batch = *queue.CreateBatch(100);
  queue.AcknowledgeBatch(batch);
  return batch.events;
}

TEST(EventQueueTest, EntryIsDeletedOnlyAfterItsLastBatch) {
  EventQueue queue("call");
  AddEvents(queue, 1, 30);
  AddEvents(queue, 2, 90);
  EXPECT_THAT(queue.CreateBatch(100)->stored_keys, ElementsAre(GetKey(1)));
  EXPECT_EQ(DeliverBatch(queue).size(), 100);
  EXPECT_THAT(queue.CreateBatch(100)->stored_keys, ElementsAre(GetKey(2)));
  EXPECT_EQ(DeliverBatch(queue).size(), 20);
  EXPECT_THAT(AddEvents(queue, 2, 90), ElementsAre(GetKey(2)));
  EXPECT_THAT(queue.GetEntries(), IsEmpty());
}

TEST(EventQueueTest, FullQueueReportsHowManyEventsItLost) {
  EventQueue queue("call");
  for (const uint64_t sequence : {1, 2}) AddEvents(queue, sequence, 5);
  EXPECT_FALSE(queue.CreateOverflowLoss(10, {}));
  for (const uint64_t sequence : {3, 4}) {
    AddEvents(queue, sequence, sequence);
    const EventQueue::Loss loss = queue.CreateOverflowLoss(10, {}).value();
    EXPECT_EQ(loss.dropped_event_count, sequence);
    EXPECT_THAT(AddLoss(queue, loss), testing::Contains(GetKey(sequence)));
    EXPECT_FALSE(queue.CreateOverflowLoss(10, {}));
  }
  EXPECT_EQ(DeliverBatch(queue).size(), 10);
  EXPECT_THAT(DeliverBatch(queue), ElementsAre(HasSubstr(R"("lost_count":7)")));
}

TEST(EventQueueTest, OverflowDropsNoEventThatWasAccepted) {
  EventQueue queue("call");
  const auto page = std::make_shared<OutboxPage>();
  for (const uint64_t sequence : {1, 2}) AddEvents(queue, sequence, 50, page);
  AddEvents(queue, 3, 1);
  EXPECT_EQ(queue.CreateOverflowLoss(10, {}).value().dropped_event_count, 1);
}

TEST(EventQueueTest, SuccessorIgnoresPagedEntriesThatALossHasReplaced) {
  EventQueue queue("call");
  AddEvents(queue, 1, 150);
  DeliverBatch(queue);
  const EventQueue::Loss loss = queue.CreateTotalLoss({});
  EventQueue successor("call");
  AddLoss(successor, loss);
  const auto page = std::make_shared<OutboxPage>();
  AddEvents(successor, 1, 150, page);
  EXPECT_EQ(page.use_count(), 1);
  EXPECT_THAT(DeliverBatch(successor), ElementsAre(HasSubstr(R"("lost_count":50)")));
}

}  // namespace
}  // namespace ronde
