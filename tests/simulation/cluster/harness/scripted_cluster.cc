#include "simulation/cluster/harness/scripted_cluster.h"

#include "map/availability.h"
#include "map/id_ranges.h"
#include "object/list/listing.h"

namespace dodeca {
namespace {

Task<Status> upload_object(ObjectClient& client, ObjectKey key, std::size_t size) {
  const std::unique_ptr<ObjectWriter> writer = client.begin_write(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer::copy_from(std::string(size, 'x'))));
  co_return co_await writer->commit({});
}

}  // namespace

Status ScriptedCluster::put_object(const std::string& name, std::size_t size) {
  Machine& machine = get_operator();
  return simulator.run_task(*machine.process, upload_object(*machine.client, make_key(name), size));
}

Status ScriptedCluster::delete_object(const std::string& name) {
  Machine& machine = get_operator();
  return simulator.run_task(*machine.process, machine.client->delete_object(make_key(name)));
}

Result<std::uint64_t> ScriptedCluster::read_object(const std::string& name) {
  Machine& machine = get_operator();
  const auto reader =
      simulator.run_task(*machine.process, machine.client->open_object(make_key(name), {}));
  DODECA_RETURN_IF_ERROR(reader);
  return (*reader)->get_record().get_object_size();
}

Result<std::vector<std::string>> ScriptedCluster::list_names() {
  Machine& machine = get_operator();
  const Result<ListPage> page = simulator.run_task(
      *machine.process, list_objects(*machine.connection, *machine.client, {get_bucket()}));
  DODECA_RETURN_IF_ERROR(page);
  std::vector<std::string> names(page->entries.size());
  std::ranges::transform(page->entries, names.begin(), &ListEntry::name);
  return names;
}

AuditReport ScriptedCluster::run_audit() {
  Machine& machine = get_operator();
  return simulator.run_task(*machine.process, audit_cluster(*machine.connection)).value();
}

HealthCheck ScriptedCluster::get_health_check(std::string_view code) {
  const std::vector<HealthCheck> checks = get_status().health_checks;
  const auto check = std::ranges::find(checks, code, &HealthCheck::code);
  return check == checks.end() ? HealthCheck{} : *check;
}

bool ScriptedCluster::wait_for_all_pieces(Duration timeout) {
  return wait_until(
      [this] {
        return std::ranges::all_of(get_group_ids(get_map()), [this](GroupId group) {
          return get_available_slots(get_map(), group) == SlotSet::make_full();
        });
      },
      timeout);
}

}  // namespace dodeca
